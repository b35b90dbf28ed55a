# One cell in three zones. docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: sigedge
resources:
  - shared.yaml
  - admin.yaml
  - zone-a
  - zone-b
  - zone-c
# components: [listeners]
images:
  - name: sigedge
    newName: registry.example.com/sigedge
    newTag: 0.5.0
configMapGenerator:
  - name: proxy
    files: [proxy.toml]
patches:
  - path: pod-defaults.yaml
    target: {kind: StatefulSet|DaemonSet|Deployment}
