"""The API's own processes, and what passes between them and the base's.

    clients --HTTP--> API processes --reads--> the store <--writes-- the base's process
                            \\------------------ a line each ------------/

An API process takes the connections, checks the tokens, and answers whatever the store can answer. It
passes the rest down its line, and the base's process works on only so many of those in a second. It holds
nothing that matters, so it may be killed at any moment.
"""
