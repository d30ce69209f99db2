/* Checks and fetches the proofs of a Shardroot registry. docs/other-languages.md describes the JSON.
 *
 * Any thread may make any call. After a fork, only a process that had not yet loaded the library may use it.
 * Go makes the program's signal handlers run on each thread's signal stack. A thread that calls the library gets a
 * large one. Any other keeps its own, which in .NET and in Rust may be too small for a handler that needs much.
 * A call that takes `reply` always sets it, to JSON if it returns SHARDROOT_OK and otherwise to a message.
 * Pass that to shardroot_free. */
#ifndef SHARDROOT_H
#define SHARDROOT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum {
	SHARDROOT_OK = 0,
	SHARDROOT_UNAVAILABLE = 1,    /* No node answered. Try again. */
	SHARDROOT_BAD_INPUT = 2,      /* Correct the config or the request. */
	SHARDROOT_BAD_PROOF = 3,      /* The bytes do not show what was asked. */
	SHARDROOT_OUTSIDE_WINDOW = 4, /* The epoch is too old to prove. */
	SHARDROOT_FUTURE_EPOCH = 5,   /* The epoch is not sealed yet. */
	SHARDROOT_STALE = 6           /* The newest root on offer is too old, or this machine's clock is wrong. */
};

typedef uint64_t shardroot_registry;
typedef const char *shardroot_text;

/* Opens the registry that the content of a client.json describes. */
int shardroot_open(shardroot_text config, size_t size, shardroot_registry *registry, char **reply);

/* Replies with what the proofs in the request show. It uses no network, disk or clock. */
int shardroot_check(shardroot_registry registry, shardroot_text request, char **reply);

/* Asks the registry's nodes, and replies with what their proofs show. */
int shardroot_fetch(shardroot_registry registry, shardroot_text request, char **reply);

/* Ends the fetches that are under way. Later calls with the registry get SHARDROOT_BAD_INPUT. Zero is no registry. */
void shardroot_close(shardroot_registry registry);

void shardroot_free(char *reply);

#ifdef __cplusplus
}
#endif

#endif
