apiVersion: v1
kind: Service
metadata:
  name: gavel-ledger
spec:
  clusterIP: None
  # A ledger becomes ready only after it has found the others.
  publishNotReadyAddresses: true
  selector: {app: gavel-ledger}
  ports:
    - {name: links, port: 8180}
    - {name: monitor, port: 8181}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: gavel-ledger
  # On EKS, name the role that may use the archive's bucket.
  # annotations: {eks.amazonaws.com/role-arn: "arn:aws:iam::ACCOUNT:role/ROLE"}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gavel-ledger
spec:
  serviceName: gavel-ledger
  replicas: 3
  # The first would never be ready alone. This cannot be changed later.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update would delete one ledger while another is down.
  # docs/deploying.md has the script that replaces them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: gavel-ledger}
  template:
    metadata:
      labels: {app: gavel-ledger}
    spec:
      serviceAccountName: gavel-ledger
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: gavel-ledger}
      # A pod's volumes keep it in its first zone for good.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: gavel-ledger}
      containers:
        - name: ledger
          image: gavel
          args:
            - ledger
            - --name=$(POD)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:8180
            - --advertise=$(POD).gavel-ledger:8180
            - --monitor=0.0.0.0:8181
            - --seed=gavel-ledger-0.gavel-ledger:8180,gavel-ledger-1.gavel-ledger:8180,gavel-ledger-2.gavel-ledger:8180
            - --data=/var/lib/gavel/data
            - --notes=/var/lib/gavel-notes
            - --secrets=/etc/gavel/secrets
            - --accounts=https://gavel-accounts:8179/v1/settlements
            # `gavel init` refuses without one.
            # - --archive=s3://BUCKET/PREFIX
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Empty unless the cluster copies this label from the machine to its pods.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: GAVEL_CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
          # For a store that needs AWS_ variables.
          envFrom:
            - secretRef: {name: gavel-store, optional: true}
          # A limit on CPU would pause the node in a storm.
          resources:
            requests: {cpu: 4, memory: 2Gi}
            limits: {memory: 2Gi}
          ports:
            - {name: links, containerPort: 8180}
            - {name: monitor, containerPort: 8181}
          # Its successor has no witness, and would otherwise wait for any ledger that is down now.
          lifecycle:
            preStop:
              exec: {command: [gavel, leave, --secrets=/etc/gavel/secrets]}
          startupProbe:
            httpGet: {scheme: HTTPS, port: 8181, path: /healthz}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 600
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 8181, path: /healthz}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8181, path: /readyz}
            # Longer than CoreDNS keeps a pod's old address, so that a drain waits for that too.
            initialDelaySeconds: 35
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/gavel}
            - {name: notes, mountPath: /var/lib/gavel-notes}
            - {name: secrets, mountPath: /etc/gavel, readOnly: true}
            # For a restore from the archive.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: gavel-secrets, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
    # It tells an old or empty data volume, so never restore or delete the two together.
    - metadata:
        name: notes
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gavel-ledger
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: gavel-ledger}
