/* The functions of shardroot.h. Each makes sure that Go can run in this process before it calls Go. */
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "_cgo_export.h"

static pid_t loader;
static sigset_t loader_mask;

/* Go starts between these two, and its threads inherit the mask. So the program's signals go to its own threads. */
__attribute__((constructor(101))) static void before_go(void) {
	sigset_t all;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &loader_mask);
	loader = getpid();
}

__attribute__((constructor)) static void after_go(void) { pthread_sigmask(SIG_SETMASK, &loader_mask, NULL); }

/* Reports whether Go can run. A fork copies none of its threads. */
static int enter(void) {
	if (getpid() != loader) {
		return 0;
	}
	/* A handler without this flag would overrun a goroutine's stack. Go sets it only on those that exist when it starts. */
	for (int number = 1; number < NSIG; number++) {
		struct sigaction action;
		if (sigaction(number, NULL, &action) == 0 && action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && !(action.sa_flags & SA_ONSTACK)) {
			action.sa_flags |= SA_ONSTACK;
			sigaction(number, &action, NULL);
		}
	}
	return 1;
}

static int forked(char **reply) {
	*reply = strdup("the library was loaded before this process was forked; load it, or open the first registry in Python, after the fork");
	return SHARDROOT_BAD_INPUT;
}

int shardroot_open(shardroot_text config, size_t size, shardroot_registry *registry, char **reply) {
	return enter() ? shardrootGoOpen(config, size, registry, reply) : forked(reply);
}

int shardroot_check(shardroot_registry registry, shardroot_text request, char **reply) {
	return enter() ? shardrootGoCheck(registry, request, reply) : forked(reply);
}

int shardroot_fetch(shardroot_registry registry, shardroot_text request, char **reply) {
	return enter() ? shardrootGoFetch(registry, request, reply) : forked(reply);
}

void shardroot_close(shardroot_registry registry) {
	if (enter()) {
		shardrootGoClose(registry);
	}
}

void shardroot_free(char *reply) { free(reply); }
