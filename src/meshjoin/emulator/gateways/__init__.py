"""Node processes and the medium behind a gateway, for a base that runs by itself."""
