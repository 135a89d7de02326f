#!/usr/bin/env python3
"""Sends 50 bids a second in a sale of its own, a fifth on new connections, and prints what each 2 s brought.

    bystander.py CLUSTER_DIR START SECONDS
"""
import asyncio, collections, json, sys, time, urllib.request

cluster = json.load(open(sys.argv[1] + "/cluster.json"))
start, length = float(sys.argv[2]), float(sys.argv[3])
gateways = cluster["gateways"]
idle = collections.defaultdict(list)
seen = collections.defaultdict(list)


def staff(method, path, body):
    headers = {"Authorization": "Bearer " + cluster["staff_token"]}
    request = urllib.request.Request(
        gateways[0] + path, json.dumps(body).encode(), headers, method=method
    )
    return json.load(urllib.request.urlopen(request))


async def bid(n, token):
    gateway, sent, body = gateways[n % len(gateways)], time.time(), json.dumps({"amount": 1})
    pool = idle[gateway]
    pool[:] = [each for each in pool if not each[0].at_eof()]
    reader, writer = (
        pool.pop()
        if pool and n % 10 > 1
        else await asyncio.open_connection(*gateway[7:].split(":"))
    )
    writer.write(
        f"POST /v1/sales/bystander/lots/1/bids HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
        f"Idempotency-Key: k{n}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    answer = json.loads(await reader.readexactly(int(head.split(b"content-length:")[1].split()[0])))
    pool.append((reader, writer))
    code = answer["code"] if answer.get("status") == 503 else "answered"
    seen[int(sent - start) // 2 * 2].append((code, round(1000 * (time.time() - sent))))


async def main():
    staff(
        "PUT",
        "/v1/sales/bystander",
        {"title": "Bystander", "currency": "GBP", "registration": "open"},
    )
    staff(
        "PUT",
        "/v1/sales/bystander/lots/1",
        {"title": "A vase", "opening": 100, "ends_at": "2099-01-01T00:00:00Z"},
    )
    tokens = [staff("POST", "/v1/tokens", {"bidder": f"b{i}"})["token"] for i in range(20)]
    bids = []
    for n in range(int(50 * length)):
        await asyncio.sleep(start + n / 50 - time.time())
        bids.append(asyncio.create_task(bid(n, tokens[n % 20])))
    await asyncio.gather(*bids)
    for at, answers in sorted(seen.items()):
        print(
            at,
            "s: slowest",
            max(ms for _, ms in answers),
            "ms",
            dict(collections.Counter(c for c, _ in answers)),
        )


asyncio.run(main())
