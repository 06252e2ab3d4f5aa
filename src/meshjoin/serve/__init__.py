"""The base station's face to the world: HTTP API, live reports, MQTT, metrics, console and client."""
