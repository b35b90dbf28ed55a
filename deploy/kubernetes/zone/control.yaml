apiVersion: apps/v1
kind: StatefulSet
metadata: {name: control}
spec:
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {sigedge/role: control}
  template:
    metadata:
      labels: {sigedge/role: control, sigedge/planned: "true"}
    spec:
      terminationGracePeriodSeconds: 150
      containers:
        - name: control
          image: sigedge
          command: [sh, -c]
          args:
            - exec sigedge cluster exec control:$((3 * POD_INDEX + ZONE_INDEX)) --dir /etc/sigedge
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: ZONE_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['sigedge/zone']"}}
          resources:
            requests: {cpu: 250m, memory: 1Gi}
          readinessProbe:
            httpGet: {path: /health, port: 7401}
          volumeMounts:
            - {name: export, mountPath: /etc/sigedge/plan.json, subPath: plan.json}
            - {name: export, mountPath: /etc/sigedge/credentials}
            - {name: data, mountPath: /etc/sigedge/data}
      volumes:
        - name: export
          secret: {secretName: control, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
