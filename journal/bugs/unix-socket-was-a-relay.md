# Anybody could pass for a client of the Unix socket

Status: fixed
Cases: `local_user_passes_the_sockets_folder`, `balancers_client_passes_for_local`, `drain_cuts_unix_clients_of_a_shared_port`, `unix_socket_runs_out_of_ports`

**Found by** testers (models). A user who could not enter the socket's folder, and a balancer's client, logged in by `local ... trust`. A drain closed connections under writes that were stored. And 200 quick logins used up a host's 200 ports.

**Cause.** The keeper relayed the socket to the TCP port, and the worker knew such a client by a source address that anybody can bind or name in a PROXY header. On a shared port, the kernel gave half of those connections to another proxy.

**Fix.** The relay is deleted, and the worker accepts on the socket. [The design](../unix-socket.md) says how its sessions still outlive a worker.

**Test.** Those cases, in `test/known/fixed`. `unix_clients_outlive_workers` and `TestASuccessorGoesByTheKernelsCounts` hold what the relay had given.
