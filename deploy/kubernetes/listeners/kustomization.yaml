apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources: [listener.yaml]
configMapGenerator:
  - name: listener
    files: [listener.toml]
