apiVersion: v1
kind: Namespace
metadata:
  name: sigedge
  labels:
    pod-security.kubernetes.io/enforce: privileged  # Proxies use their node's network.
---
# Gives each planned node its DNS name, which it needs before it is ready.
apiVersion: v1
kind: Service
metadata: {name: nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {sigedge/planned: "true"}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: proxy}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: sigedge-node-reader}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: sigedge-node-reader}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: sigedge-node-reader}
subjects:
  - {kind: ServiceAccount, name: proxy}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: control}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {sigedge/role: control}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {sigedge/role: store}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {sigedge/role: gateway}
