apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {sigedge/role: store}
  template:
    metadata:
      labels: {sigedge/role: store, sigedge/planned: "true"}
    spec:
      terminationGracePeriodSeconds: 150
      containers:
        - name: store
          image: sigedge
          command: [sh, -c]
          args:
            - exec sigedge store --config /etc/sigedge/config/store-$((3 * POD_INDEX + ZONE_INDEX)).toml
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: ZONE_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['sigedge/zone']"}}
          resources:
            limits: {cpu: 2, memory: 4Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 7401}
          volumeMounts:
            - {name: export, mountPath: /etc/sigedge/config}
            - {name: export, mountPath: /etc/sigedge/credentials}
            - {name: data, mountPath: /etc/sigedge/data}
      volumes:
        - name: export
          secret: {secretName: store, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
