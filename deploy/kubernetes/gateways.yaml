apiVersion: v1
kind: Service
metadata:
  name: gavel-gateway
  # The balancer must check each pod's port 8081 itself, or the gateways cannot tell that it has died.
  # These say so to the AWS Load Balancer Controller. See docs/deploying.md for others.
  annotations:
    service.beta.kubernetes.io/aws-load-balancer-type: external
    service.beta.kubernetes.io/aws-load-balancer-scheme: internet-facing
    service.beta.kubernetes.io/aws-load-balancer-nlb-target-type: ip
    service.beta.kubernetes.io/aws-load-balancer-target-group-attributes: preserve_client_ip.enabled=true
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-protocol: http
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-port: "8081"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-path: /readyz
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-interval: "5"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-timeout: "3"
spec:
  type: LoadBalancer
  # Keeps each client's address, by which visitors are limited.
  externalTrafficPolicy: Local
  selector: {app: gavel-gateway}
  ports:
    - {name: https, port: 443, targetPort: 8080}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: gavel-gateway
  # On EKS, name the role that may use the photographs' bucket.
  # annotations: {eks.amazonaws.com/role-arn: "arn:aws:iam::ACCOUNT:role/ROLE"}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gavel-gateway
spec:
  replicas: 2
  # Time for the balancer to begin using a new gateway before an old one stops.
  minReadySeconds: 60
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: gavel-gateway}
  template:
    metadata:
      labels: {app: gavel-gateway}
    spec:
      serviceAccountName: gavel-gateway
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # The drain, and then up to 24 s to shed clients.
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: gavel-gateway}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: gavel-gateway}
      containers:
        - name: gateway
          image: gavel
          args:
            - gateway
            - --listen=0.0.0.0:8080
            - --checks=0.0.0.0:8081
            - --probes=0.0.0.0:8082
            - --lanes=2
            - --drain-seconds=30
            - --ledger=gavel-ledger-0.gavel-ledger:8180,gavel-ledger-1.gavel-ledger:8180,gavel-ledger-2.gavel-ledger:8180
            - --secrets=/etc/gavel/secrets
            - --tls-cert=/etc/gavel-tls/tls.crt
            - --tls-key=/etc/gavel-tls/tls.key
            # Uploads are refused without one.
            # - --photographs=s3://BUCKET/PREFIX
            # The ledgers' archive, which gets a copy of each photograph.
            # - --archive=s3://BUCKET/PREFIX
          env:
            - name: GAVEL_CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
          # For a store that needs AWS_ variables.
          envFrom:
            - secretRef: {name: gavel-photographs, optional: true}
          resources:
            requests: {cpu: 2, memory: 3Gi}
            limits: {memory: 3Gi}
          ports:
            - {name: https, containerPort: 8080}
            - {name: checks, containerPort: 8081}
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
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gavel-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: gavel-gateway}
