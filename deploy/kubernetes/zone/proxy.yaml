# Phones must reach each proxy directly, so it uses its node's network.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: proxy}
spec:
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {sigedge/role: proxy}
  template:
    metadata:
      labels: {sigedge/role: proxy}
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {sigedge/proxy: "true"}
      serviceAccountName: proxy
      terminationGracePeriodSeconds: 150
      initContainers:
        - name: addresses
          image: sigedge
          command: [sh, -c, find-node-addresses "$NODE_NAME" 7400 >/etc/sigedge/data/addresses]
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          volumeMounts:
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount}
            - {name: data, mountPath: /etc/sigedge/data}
      containers:
        - name: proxy
          image: sigedge
          command: [sh, -c]
          args:
            - ADVERTISED_ADDRESSES=$(cat /etc/sigedge/data/addresses)
              exec sigedge proxy --config /etc/sigedge/config/proxy.toml
          envFrom:
            - configMapRef: {name: cluster}
          env:
            - name: HOST_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            - name: ZONE_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['sigedge/zone']"}}
          ports:
            - {containerPort: 7400, protocol: UDP}
            - {containerPort: 7400, protocol: TCP}
          resources:
            requests: {cpu: 1, memory: 2Gi}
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
          configMap: {name: proxy}
        - name: credentials
          secret: {secretName: proxy, defaultMode: 0440}
        - name: data
          emptyDir: {}
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt}
