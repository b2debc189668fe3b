"""A client of a lab's HTTP API, which holds each answer against the API's own description."""

import json
import re
from collections.abc import Iterator
from typing import Any

from lab.harness.estate import Lab
from lab.harness.programs import wait_until
from lab.harness.web import get, respond

TYPES: dict[str, Any] = {
    **{"object": dict, "array": list, "string": str, "boolean": bool},
    **{"integer": int, "number": (int, float), "null": type(None)},
}


class Api:
    def __init__(self, lab: Lab, token: str = "") -> None:
        """Without a token it makes an administrator's."""
        self.lab = lab
        self.token = token or lab.varve("token", "--role", "admin").stdout.strip()
        self.description = json.loads(get(lab, "/api/v1/openapi.json")[1])

    def send(self, method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
        """`path` is under /api/v1 unless it begins with a slash."""
        path = path if path.startswith("/") else f"/api/v1/{path}"
        text = None if body is None else json.dumps(body)
        headers = {"Idempotency-Key": key} if key else {}
        status, head, content = respond(self.lab, path, self.token, method, text, **headers)
        responses = self.operation(method, path)["responses"]
        described = (
            responses[str(status)] if status < 400 else responses.get(str(status), responses["default"])
        )
        kind = described["content"][head.get_content_type()]
        if "schema" not in kind:
            return status, content
        answer = json.loads(content)
        if found := list(self.mismatches(answer, kind["schema"], "the answer")):
            raise AssertionError(f"{method} {path} is not as described: {found} in {answer}")
        return status, answer

    def __call__(self, method: str, path: str, body: object = None, key: str = "", expect: int = 200) -> Any:
        status, answer = self.send(method, path, body, key)
        if status != expect:
            raise AssertionError(f"{method} {path} gave {status}, not {expect}: {answer}")
        return answer

    def ended(self, job: Any) -> Any:
        def look() -> Any:
            found = self("GET", f"jobs/{job['id']}")
            return found if found["state"] != "running" else None

        return wait_until(look, "the job to end", timeout=240)

    def operation(self, method: str, path: str) -> Any:
        for pattern, operations in self.description["paths"].items():
            if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", pattern), path.partition("?")[0]):
                return operations[method.lower()]
        raise AssertionError(f"{path} is not described")

    def mismatches(self, value: Any, schema: Any, place: str) -> Iterator[str]:
        """For the few words of JSON Schema that the description uses."""
        if "$ref" in schema:
            schema = self.description["components"]["schemas"][schema["$ref"].rpartition("/")[2]]
        if "anyOf" in schema and all(any(self.mismatches(value, one, place)) for one in schema["anyOf"]):
            yield f"{place} fits no choice"
        types = schema.get("type", list(TYPES))
        if not any(isinstance(value, TYPES[each]) for each in ([types] if isinstance(types, str) else types)):
            yield f"{place} is no {types}"
        if value not in schema.get("enum", [value]):
            yield f"{place} is none of {schema['enum']}"
        if isinstance(value, list):
            for item in value:
                yield from self.mismatches(item, schema.get("items", {}), f"an item of {place}")
        if isinstance(value, dict):
            yield from (f"{place} lacks {name}" for name in schema.get("required", ()) if name not in value)
            for name, inner in schema.get("properties", {}).items():
                if name in value:
                    yield from self.mismatches(value[name], inner, name)
