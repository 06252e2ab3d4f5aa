# An independent check of every promise, 8 January 2027

It found that [a deployment could start empty](../bugs/store/deployment-starts-empty.md).
