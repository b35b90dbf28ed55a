apiVersion: v1
kind: Service
metadata: {name: listener}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local  # The listeners' limits are for each client address.
  selector: {sigedge/role: listener}
  ports:
    - {name: tls, port: 5061, targetPort: 7400}
    - {name: wss, port: 443, targetPort: 7402}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: listener}
spec:
  replicas: 3
  selector:
    matchLabels: {sigedge/role: listener}
  template:
    metadata:
      labels: {sigedge/role: listener}
    spec:
      terminationGracePeriodSeconds: 150
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {sigedge/role: listener}
      containers:
        - name: listener
          image: sigedge
          args: [listener, --config, /etc/sigedge/config/listener.toml]
          envFrom:
            - configMapRef: {name: cluster}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          resources:
            limits: {cpu: 2, memory: 2Gi}
          readinessProbe:
            httpGet: {path: /ready, port: 7401}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /metrics, port: 7401}
            failureThreshold: 6
            timeoutSeconds: 10
          volumeMounts:
            - {name: config, mountPath: /etc/sigedge/config}
            - {name: credentials, mountPath: /etc/sigedge/credentials}
            - {name: data, mountPath: /etc/sigedge/data}
      volumes:
        - name: config
          configMap: {name: listener}
        - name: credentials
          secret: {secretName: listener, defaultMode: 0440}
        - name: data
          emptyDir: {}
