# See docs/deploying.md for the two secrets that these need, and for founding the cluster.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ledgers.yaml
  - gateways.yaml
  - broadcasters.yaml
  - accounts.yaml
images:
  - name: gavel
    newName: registry.example.com/gavel
    newTag: 0.8.0
