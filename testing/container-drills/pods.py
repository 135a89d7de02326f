"""Runs the pods of deploy/kubernetes as a kubelet would, in namespaces of their own."""

import functools
import itertools
import os
import re
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import yaml

CHECKOUT = Path(__file__).resolve().parents[2]
IMAGE = Path(os.environ.get("IMAGE", "/"))
HOME = IMAGE / "opt/gavel" if "IMAGE" in os.environ else CHECKOUT / "cli/target/dist"
Json = Any


def run(command: str) -> None:
    subprocess.run(command.split(), check=True)


@functools.cache
def java_home() -> str:
    return subprocess.check_output([HOME / "gavel", "--java-home"], text=True).strip()


class Cluster:
    """The pods, a bridge between them, and the names that headless services publish."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.hosts = folder / "hosts"
        self.numbers = itertools.count(2)
        objects = [
            each
            for file in sorted(CHECKOUT.glob("deploy/kubernetes/*.yaml"))
            for each in yaml.safe_load_all(file.read_text())
        ]
        self.services = {
            each["metadata"]["name"]: each["spec"] for each in objects if each["kind"] == "Service"
        }
        self.pods = [
            Pod(self, f"{each['metadata']['name']}-{index}", each["spec"])
            for each in objects
            if each["kind"] in ("StatefulSet", "Deployment")
            for index in range(each["spec"]["replicas"])
        ]
        run("ip link set lo up")
        run("ip link add pods address 02:00:00:00:00:01 up type bridge")
        run("ip address add 192.0.2.1/24 dev pods")

    def of(self, role: str) -> list["Pod"]:
        return [pod for pod in self.pods if pod.container["name"] == role]

    def publish(self) -> None:
        lines = ["127.0.0.1 localhost"]
        for pod in self.pods:
            service = pod.workload.get("serviceName")
            if pod.address and service:
                if pod.ready or self.services[service].get("publishNotReadyAddresses"):
                    lines.append(f"{pod.address} {pod.name}.{service} {service}")
        self.hosts.touch()
        with self.hosts.open("r+") as hosts:
            hosts.write("\n".join([*lines, ""]).ljust(1023) + "\n")


class Pod:
    """Each one that is created has a new address and an empty /dev/shm, and keeps its claims."""

    def __init__(self, cluster: Cluster, name: str, workload: Json) -> None:
        self.cluster = cluster
        self.name = name
        self.workload = workload
        self.spec = workload["template"]["spec"]
        self.container = self.spec["containers"][0]
        self.claims = cluster.folder / name
        self.log = cluster.folder / f"{name}.log"
        self.address = self.namespace = ""
        self.ready = False
        self.process: subprocess.Popen[bytes] | None = None

    def create(self) -> None:
        number = next(self.cluster.numbers)
        self.address, self.namespace = f"192.0.2.{number}", f"pod{number}"
        name = self.namespace
        run(f"ip netns add {name}")
        run(f"ip link add {name} master pods up type veth peer name eth0 netns {name}")
        run(f"ip -n {name} address add {self.address}/24 dev eth0")
        run(f"ip -n {name} link set eth0 up")
        run(f"ip -n {name} link set lo up")
        run(f"install -d -m 1777 /run/{name}")
        group = self.spec["securityContext"]["fsGroup"]
        for claim in self.workload.get("volumeClaimTemplates", []):
            run(f"install -d -m 2775 -g {group} {self.claims / claim['metadata']['name']}")
        self.cluster.publish()
        self.start()

    def start(self) -> None:
        variables = self.variables()
        arguments = [
            re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], each)
            for each in self.container["args"]
        ]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command(*arguments), stdout=log, stderr=log)

    def variables(self) -> dict[str, str]:
        fields = {
            "metadata.name": self.name,
            "requests.cpu": str(self.container["resources"]["requests"]["cpu"]),
        }
        return {
            each["name"]: fields.get(field, "")
            for each in self.container.get("env", [])
            for reference in each["valueFrom"].values()
            for field in reference.values()
        }

    def command(self, *arguments: str) -> list[str]:
        """Runs gavel as process 1, where only its volumes and /dev/shm can be written."""
        user = self.spec["securityContext"]
        volumes = {each["name"]: each for each in self.spec["volumes"]}
        words = f"""ip netns exec {self.namespace} bwrap --clearenv --unshare-pid --as-pid-1
            --unshare-uts --hostname {self.name} --proc /proc --dev /dev --dir /tmp
            --dir /opt --dir /var/lib --dir /etc --ro-bind {self.cluster.hosts} /etc/hosts
            --ro-bind {IMAGE}/usr /usr --symlink usr/lib /lib --symlink usr/lib64 /lib64
            --ro-bind {java_home()} /opt/jdk --ro-bind {HOME} /opt/gavel
            --bind /run/{self.namespace} /dev/shm""".split()
        for mount in self.container["volumeMounts"]:
            volume = volumes.get(mount["name"], {})
            if "secret" in volume:
                secret = self.cluster.folder / volume["secret"]["secretName"]
                words += ["--ro-bind", str(secret), mount["mountPath"]]
            elif "emptyDir" in volume:
                words += ["--perms", "1777", "--tmpfs", mount["mountPath"]]
            else:
                words += ["--bind", str(self.claims / mount["name"]), mount["mountPath"]]
        for name, value in (self.variables() | {"PATH": "/usr/bin", "RESOLV_MULTI": "on"}).items():
            words += ["--setenv", name, value]
        words += f"""--setenv JAVA_HOME /opt/jdk --chdir / --remount-ro / setpriv --no-new-privs
            --reuid {user['runAsUser']} --regid {user['runAsGroup']} --clear-groups""".split()
        return [*words, "/opt/gavel/gavel", *arguments]

    def execute(self, command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.command(*command.split()), capture_output=True, text=True)

    def passes(self, probe: str) -> bool:
        check = self.container[probe]["httpGet"]
        url = f"{check.get('scheme', 'http')}://{self.address}:{check['port']}{check['path']}"
        assert self.process and self.process.poll() is None, f"{self.name} has stopped"
        try:
            urllib.request.urlopen(url, timeout=3, context=ssl._create_unverified_context())
            return True
        except OSError:
            return False

    def pid(self) -> int:
        assert self.process
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def stop(self, how: signal.Signals) -> None:
        if self.process and self.process.poll() is None:
            os.kill(self.pid(), how)
            self.process.wait(self.spec.get("terminationGracePeriodSeconds", 30))

    def delete(self, how: signal.Signals) -> None:
        self.ready = False
        self.stop(how)
        run(f"ip netns delete {self.namespace}")
        self.address = ""
        self.cluster.publish()
