# The new parts of the service, tried together

An independent check of the standby, several gateways, changes to the fleet, retention, alarms and the API's processes, each of which had been tested only by itself.
They added P65 to P84 to [the list of promises](../../docs/promise-list.md).
