# One on each machine that has the label gavel/role=broadcaster, so none until you label some.
# Pages come straight to the machine, as NODE.bid.example.com. See docs/deploying.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: gavel-broadcaster
spec:
  # Time to be given pages again before the next one stops.
  minReadySeconds: 15
  selector:
    matchLabels: {app: gavel-broadcaster}
  template:
    metadata:
      labels: {app: gavel-broadcaster}
    spec:
      nodeSelector: {gavel/role: broadcaster}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 30
      containers:
        - name: broadcaster
          image: gavel
          # A wildcard certificate covers one label, and some machines' names have dots.
          command: [bash, -c, 'exec gavel "$@" --advertise="https://${NODE%%.*}.bid.example.com"', gavel]
          args:
            - broadcaster
            - --name=broadcaster-$(NODE)
            - --listen=0.0.0.0:8080
            - --no-balancer
            - --probes=0.0.0.0:8082
            - --lanes=2
            - --ledger=gavel-ledger-0.gavel-ledger:8180,gavel-ledger-1.gavel-ledger:8180,gavel-ledger-2.gavel-ledger:8180
            - --secrets=/etc/gavel/secrets
            - --tls-cert=/etc/gavel-tls/tls.crt
            - --tls-key=/etc/gavel-tls/tls.key
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: GAVEL_CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
          resources:
            requests: {cpu: 2, memory: 3Gi}
            limits: {memory: 3Gi}
          ports:
            - {name: https, containerPort: 8080, hostPort: 443}
            - {name: probes, containerPort: 8082}
          startupProbe:
            httpGet: {port: 8082, path: /healthz}
            periodSeconds: 1
            failureThreshold: 120
          livenessProbe:
            httpGet: {port: 8082, path: /healthz}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {port: 8082, path: /readyz}
            periodSeconds: 1
            failureThreshold: 2
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/gavel, readOnly: true}
            - {name: tls, mountPath: /etc/gavel-tls, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: gavel-secrets, defaultMode: 0440}
        - name: tls
          secret: {secretName: gavel-tls, defaultMode: 0440}
