apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../zone]
nameSuffix: -a
labels:
  - pairs: {sigedge/zone: "0"}
    includeSelectors: true
patches:
  - target: {group: apps}
    patch: |
      kind: any
      metadata: {name: any}
      spec:
        template:
          spec:
            nodeSelector: {topology.kubernetes.io/zone: zone-a}  # Enter your zone's name.
