apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -b
labels:
  - pairs: {sigedge/zone: "1"}
    includeSelectors: true
patches:
  - target: {group: apps}
    patch: |
      kind: any
      metadata: {name: any}
      spec:
        template:
          spec:
            nodeSelector: {topology.kubernetes.io/zone: zone-b}  # Enter your zone's name.
