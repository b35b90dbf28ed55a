apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -c
labels:
  - pairs: {sigedge/zone: "2"}
    includeSelectors: true
patches:
  - target: {group: apps}
    patch: |
      kind: any
      metadata: {name: any}
      spec:
        template:
          spec:
            nodeSelector: {topology.kubernetes.io/zone: zone-c}  # Enter your zone's name.
