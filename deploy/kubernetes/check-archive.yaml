# Proves that the archive can be restored:  kubectl create -f deploy/kubernetes/check-archive.yaml
# It has a pod of its own, since in a ledger's it would share that ledger's memory.
# Put in the ledgers' image and --archive.
apiVersion: batch/v1
kind: Job
metadata:
  generateName: gavel-check-archive-
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 604800
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: gavel-ledger
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: check
          image: registry.example.com/gavel:VERSION
          args:
            - restore
            - --check
            - --archive=s3://BUCKET/PREFIX
            - --ledger=gavel-ledger-0.gavel-ledger:8180,gavel-ledger-1.gavel-ledger:8180,gavel-ledger-2.gavel-ledger:8180
            - --secrets=/etc/gavel/secrets
          envFrom:
            - secretRef: {name: gavel-store, optional: true}
          resources:
            requests: {cpu: 1, memory: 2Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gavel, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: gavel-secrets, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
