apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  serviceName: nodes
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {sigedge/role: gateway}
  template:
    metadata:
      labels: {sigedge/role: gateway, sigedge/planned: "true"}
    spec:
      terminationGracePeriodSeconds: 150
      containers:
        - name: gateway
          image: sigedge
          command: [sh, -c]
          args:
            - exec sigedge gateway --config /etc/sigedge/config/gateway-$((3 * POD_INDEX + ZONE_INDEX)).toml
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: ZONE_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['sigedge/zone']"}}
          resources:
            limits: {cpu: 4, memory: 4Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 7401}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: 7401}
            failureThreshold: 6
            timeoutSeconds: 10
          volumeMounts:
            - {name: export, mountPath: /etc/sigedge/config}
            - {name: export, mountPath: /etc/sigedge/credentials}
            - {name: data, mountPath: /etc/sigedge/data}
      volumes:
        - name: export
          secret: {secretName: gateway, defaultMode: 0440}
        - name: data
          emptyDir: {}
