/* Uses the C library beside an ordinary signal handler, and after a fork. The config is its input. */
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "shardroot.h"

static volatile sig_atomic_t handled;

static void count(int number) { handled++; }

static void count_with_a_large_frame(int number) {
	volatile char frame[256 << 10];
	for (size_t i = sizeof frame; i > 0; i--) {
		frame[i - 1] = 1;
	}
	handled += frame[0];
}

/* Some runtimes give each thread a small signal stack, and may do so again at any time. A guard page lies below this one. */
static void *with_a_small_stack(void *unused) {
	enum { guard = 1 << 20, small = 32 << 10 };
	char *memory = mmap(NULL, guard + small, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
	assert(memory != MAP_FAILED && mprotect(memory, guard, PROT_NONE) == 0);
	signal(SIGUSR2, count_with_a_large_frame);
	for (int round = 0; round < 2; round++) {
		assert(sigaltstack(&(stack_t){.ss_sp = memory + guard, .ss_size = small}, NULL) == 0);
		shardroot_close(0);
		raise(SIGUSR2);
	}
	return NULL;
}

int main(void) {
	static char config[1 << 20];
	size_t size = fread(config, 1, sizeof config, stdin);
	shardroot_registry registry;
	char *reply;
	int status;
	if (fork() == 0) {
		_exit(shardroot_open(config, size, &registry, &reply) != SHARDROOT_BAD_INPUT || !strstr(reply, "fork"));
	}
	assert(wait(&status) > 0 && status == 0);

	assert(shardroot_open(config, size, &registry, &reply) == SHARDROOT_OK);
	signal(SIGUSR1, count);
	assert(shardroot_fetch(registry, "{\"kind\": \"signed_root\"}", &reply) == SHARDROOT_OK);
	struct sigaction action;
	assert(sigaction(SIGUSR1, NULL, &action) == 0 && action.sa_handler == count && action.sa_flags & SA_ONSTACK);
	stack_t stack;
	assert(sigaltstack(NULL, &stack) == 0 && stack.ss_size >= 1 << 20);

	/* While the program's only thread blocks a signal, none of the library's takes it. */
	sigset_t set, before;
	sigemptyset(&set);
	sigaddset(&set, SIGUSR1);
	pthread_sigmask(SIG_BLOCK, &set, NULL);
	kill(getpid(), SIGUSR1);
	assert(shardroot_fetch(registry, "{\"kind\": \"signed_root\"}", &reply) == SHARDROOT_OK && handled == 0);
	pthread_sigmask(SIG_UNBLOCK, &set, &before);
	assert(handled == 1 && !sigismember(&before, SIGINT));

	pthread_t thread;
	assert(pthread_create(&thread, NULL, with_a_small_stack, NULL) == 0 && pthread_join(thread, NULL) == 0 && handled == 3);
	return 0;
}
