# What runs in each zone. Kubernetes would update all zones at once, so a pod is replaced only when
# it is deleted. Pod i of zone z runs the planned node 3 i + z.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [control.yaml, store.yaml, gateway.yaml, proxy.yaml]
