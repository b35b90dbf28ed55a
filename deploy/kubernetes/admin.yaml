# Holds the plan, and runs the operator's commands where the nodes' names resolve. No node needs it.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: admin}
spec:
  serviceName: nodes
  selector:
    matchLabels: {sigedge/role: admin}
  template:
    metadata:
      labels: {sigedge/role: admin}
    spec:
      terminationGracePeriodSeconds: 1
      containers:
        - name: admin
          image: sigedge
          command: [sleep, infinity]
          workingDir: /plan
          env:
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: NODE_DOMAIN, value: nodes.$(NAMESPACE).svc.cluster.local}
          volumeMounts:
            - {name: plan, mountPath: /plan}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: temporary
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: plan}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 5Gi}
