# The bundled receiver. Leave it out if the ledgers' --accounts names a system of your own.
apiVersion: v1
kind: Service
metadata:
  name: gavel-accounts
spec:
  clusterIP: None
  selector: {app: gavel-accounts}
  ports:
    - {name: https, port: 8179}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gavel-accounts
spec:
  serviceName: gavel-accounts
  replicas: 1
  selector:
    matchLabels: {app: gavel-accounts}
  template:
    metadata:
      labels: {app: gavel-accounts}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: accounts
          image: gavel
          args:
            - accounts
            - --listen=0.0.0.0:8179
            - --tls-name=gavel-accounts
            - --ledger=gavel-ledger-0.gavel-ledger:8180,gavel-ledger-1.gavel-ledger:8180,gavel-ledger-2.gavel-ledger:8180
            - --data=/var/lib/gavel/data
            - --secrets=/etc/gavel/secrets
          resources:
            requests: {cpu: 1, memory: 768Mi}
            limits: {memory: 768Mi}
          ports:
            - {name: https, containerPort: 8179}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8179, path: /healthz}
            periodSeconds: 2
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/gavel}
            - {name: secrets, mountPath: /etc/gavel, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: gavel-secrets, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 5Gi}
