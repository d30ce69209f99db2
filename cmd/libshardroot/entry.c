/* The functions of shardroot.h. Each makes sure that Go can run in this process before it calls Go. */
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "_cgo_export.h"

static pid_t loader;
static sigset_t loader_mask;
static pthread_key_t stack_key;

/* A signal stack is as large as a thread's own, and its lowest bytes are a guard. Only what is used takes memory. */
enum { stack_bytes = 8 << 20, guard_bytes = 64 << 10 };

static void free_stack(void *stack) {
	sigaltstack(&(stack_t){.ss_flags = SS_DISABLE, .ss_size = stack_bytes}, NULL);
	munmap(stack, stack_bytes);
}

/* The program's handlers come to run on the signal stack, and could overrun a small one: the few KiB that some
 * runtimes give each thread, or the 32 KiB inside its heap that Go would give a thread that has none. */
static void give_stack(void) {
	stack_t own;
	if (sigaltstack(NULL, &own) != 0 || (!(own.ss_flags & SS_DISABLE) && own.ss_size >= stack_bytes - guard_bytes)) {
		return;
	}
	char *stack = pthread_getspecific(stack_key);
	if (!stack) {
		if ((stack = mmap(NULL, stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0)) == MAP_FAILED) {
			return;
		}
		mprotect(stack, guard_bytes, PROT_NONE);
		pthread_setspecific(stack_key, stack);
	}
	sigaltstack(&(stack_t){.ss_sp = stack + guard_bytes, .ss_size = stack_bytes - guard_bytes}, NULL);
}

/* Go starts between these two, and its threads inherit the mask. So the program's signals go to its own threads. */
__attribute__((constructor(101))) static void before_go(void) {
	sigset_t all;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &loader_mask);
	loader = getpid();
	pthread_key_create(&stack_key, free_stack);
}

__attribute__((constructor)) static void after_go(void) { pthread_sigmask(SIG_SETMASK, &loader_mask, NULL); }

/* Reports whether Go can run. A fork copies none of its threads. */
static int enter(void) {
	if (getpid() != loader) {
		return 0;
	}
	give_stack();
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
